# Upgrades broke what analysts had

Found by independent testing of the operator's tools and of the journal's suspicions, with real earlier releases. Our own tests upgraded to a copy of the same program, which could show none of this.
`tests/old_sessions` now has what four releases wrote and answered. The cases are in `tests/bugs/clients`.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| `model.wait(id)` refused a fit from before the upgrade | It compared datasets' ids, and ff42fc08 spelled the same numbers otherwise | If the ids differ and the lengths agree, it fetches the dataset and compares the numbers | `python_cannot_collect_a_fit_from_before_an_upgrade` |
| A saved `spacetime` model could not be fitted again | Its description of the covariance knew no effects | It is described again when a fit is collected | `a_saved_spacetime_fit_of_the_last_release_cannot_be_fitted_again` |
| `cholla backup` said that ff42fc08's answer was not Cholla's | Any answer that could not be read was blamed on the URL | JSON of another shape gets a message that names the field, and says to use that release's program | `todays_program_cannot_back_up_the_last_releases_cluster` |
| Amid an upgrade from 3b9f3e80, `cholla predict` was `invalid_input` | An earlier node did not know a field | The shell takes that as `unavailable`, says why, and tries the next node | `the_new_shell_cannot_predict_amid_an_upgrade` |
| Amid that upgrade, a repeated upload of doubles was a `conflict` | A dataset is the hash of its text, and 555d46dc changed the printer | None for 3b9f3e80: to go back would do the same to 555d46dc's uploads. The case holds every later release to that one's identities | `an_upgrade_in_turn_refuses_a_repeated_upload_of_doubles` |

Cost: collecting a fit whose data was spelled otherwise downloads that data once.

## Upgrades in turn, under load

`scripts/test-upgrade`, with seed 1 and seven nodes, to 74989b87. Every node handed over with status 0.

| From | Exchanges | Saved | Promises kept |
|---|---|---|---|
| 555d46dc | 14,861 | 3,449 | 24 of 24 |
| 7ef64d60 | 11,786 | 2,626 | 24 of 24 |

A run before these broke `exactly_once`: two multiscale factors of 555d46dc had twins that the new release computed. Those releases' checksums differ without any fault,
and their log-likelihoods by 1e-13. So with `--upgrade-from`, only what is computed after the upgrade gets a twin.

## A limit that a release has raised

Format 23 takes `nugget_by` on over 2,000 sites or with `nested` and `spacetime`, and over 500 effects. The options themselves are old, so amid an upgrade a gang of format 22 got such a request, and refused it for good as `invalid_input`.
An upgraded node now answers `unavailable` until the upgrade has ended, as it does for a new option. It goes by the dataset's count of sites, which is good to about 1%.

Two ways still lead to the earlier release's refusal, which names that release's limit, and the manual says so:

- The request comes through a node that is not yet upgraded.
- The effects are by a column. Only a gang counts its levels. To hold back all such requests would fail programs that the earlier release serves, and to read the labels at each submission would be code for one upgrade alone.

The test is `test_a_new_model_waits_until_every_member_can_read_it`, with the real 2bd36ceb.
