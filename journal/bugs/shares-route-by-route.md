# Some routes have no share, no cancellation, or no check of the token

> Open. Those are added route by route, so each new route lacks them.

**Found** by the independent testing of access, of operations and of limits, at 5f7bdd7f. No analyst could reach another's work.

| What happens | Test |
|---|---|
| A revoked token's upload goes on for up to 37 hours, and holds its name's quota | `security/a_revoked_tokens_upload_goes_on_and_keeps_its_owners_quota` |
| Its connections keep their places, so the new token's requests are cut off | `security/a_revoked_tokens_connections_keep_their_places` |
| A gradient with many terms computes for 10 to 21 s after its cancellation, since its verdict is made outside the stop flag | `hangs/a_gradient_with_many_terms_outlives_its_cancellation` |
| Floods of listings cost the leader its office. Scores and exports take a node's cores. Idle polls keep others from their results | none: the scripts go by the clock |
| Datasets of 1,024 small parts take the voters past their memory | none: it takes minutes |

**The cure, not yet tried.** Give every route its turn, its memory, its cancellation and its check of the token by construction. Only `/v1/transfers` has its share and its limits so far.
