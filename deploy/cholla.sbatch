#!/usr/bin/env bash
# A Cholla cluster for the length of one Slurm job, with a node on each machine.
#
#   sbatch --nodes 16 deploy/cholla.sbatch cholla fit data.csv    # runs the command, then ends with its status
#   sbatch --nodes 16 deploy/cholla.sbatch                        # serves until its time is up
#
# Submit it from a folder that all machines share, with `cholla` on the PATH. It makes cholla-JOB/ there, for the
# nodes' data and logs; `source cholla-JOB/env` points a shell at the cluster. Ports are $CHOLLA_PORT (7400) and the
# next, and $CHOLLA_NODE_FLAGS go to every node. A job that is requeued is a new cluster, and renames the earlier folder.
#
#SBATCH --job-name=cholla
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
# A machine that fails must not take the job with it.
#SBATCH --no-kill
# Slurm's own SIGTERM would have every node try to hand its work to the others.
#SBATCH --signal=INT@30
set -euo pipefail

export dir=$PWD/cholla-$SLURM_JOB_ID port=${CHOLLA_PORT:-7400}

# Runs on each machine. It prints the machine's name if its node lives until it is told to stop.
node() {
    local me zone=
    me=$(awk -v name="$SLURMD_NODENAME" '$1 == name {print $2}' "$dir/addresses")
    # The machines under one leaf switch, or in one block, may be lost together. Slurm names that, and then the machine.
    if [[ ${SLURM_TOPOLOGY_ADDR_PATTERN:-} == *.node ]]; then zone=${SLURM_TOPOLOGY_ADDR%".$SLURMD_NODENAME"}; fi
    zone=${zone//[^[:alnum:]._-]/-}
    # Slurm frees the machine when this shell ends, so it must outlast its node.
    trap : INT TERM
    # shellcheck disable=SC2086
    cholla node --data "$dir/$SLURMD_NODENAME" --listen "$me:$port" --http "$me:$((port + 1))" --seeds "$seeds" \
        ${key:+--secret-file "$key"} --token-file "$dir/token" ${zone:+--zone="${zone: ${#zone} > 100 ? -100 : 0}"} \
        ${CHOLLA_NODE_FLAGS:-} &>"$dir/$SLURMD_NODENAME.log" && echo "$SLURMD_NODENAME"
}

first_three() { head -3 "$dir/addresses" | awk -v form="$1" '{printf (NR > 1 ? "," : "") form, $2}'; }

# Starts a new cluster on the machines $1. It fails if that has not formed after $2 seconds.
form() {
    if [[ -e $dir ]]; then mv --no-target-directory --backup=numbered "$dir" "$dir.earlier"; fi
    mkdir -m 700 "$dir"
    sinfo --all --noheader --Node --nodes "$1" --Format NodeList:255,NodeAddr:255 | sort -u >"$dir/addresses"
    machines=$(wc -l <"$dir/addresses")
    seeds=$(first_three "%s:$port")
    # A cluster of one has no key.
    export seeds key=
    if ((machines > 1)); then key=$dir/secret; fi
    cholla init --data "$dir/$(awk 'NR == 1 {print $1}' "$dir/addresses")" --token-file "$dir/token" \
        ${key:+--voters "$seeds" --secret-file "$key"} >/dev/null
    printf 'export CHOLLA_SERVER=%q CHOLLA_TOKEN=%q\n' "$(first_three "http://%s:$((port + 1))")" "$(<"$dir/token")" >"$dir/env"
    # shellcheck source=/dev/null
    source "$dir/env"

    srun --nodelist "$1" --nodes "$machines" --ntasks "$machines" --overlap --no-kill --kill-on-bad-exit=0 --wait=0 \
        --cpu-bind=none --export=ALL bash -uc "$(declare -f node); node" >"$dir/stopped" &
    step=$! SECONDS=0 nodes=
    # After a minute it goes on with those that have come; the others may still join.
    while kill -0 "$step" 2>/dev/null && ((SECONDS < (nodes ? 180 : $2))); do
        nodes=$(timeout 15 cholla status 2>/dev/null | awk 'NR == 1 {print $1}') && ((nodes == machines || SECONDS > 60)) && return
        sleep 0.5
    done
    step=
}

# A machine that has failed may never report that its node has ended.
stop() {
    scancel --signal=INT "$SLURM_JOB_ID" || true
    for _ in {1..100}; do [[ $(jobs -r) ]] || break; sleep 0.2; done
}
trap stop EXIT

form "$SLURM_JOB_NODELIST" 30
if [[ ! $step ]]; then
    # A new cluster works only once all its first voters are up, and one of them is not.
    stop
    living=$(paste -s -d , "$dir/stopped")
    echo "No cluster has formed yet; trying again with ${living:-all machines}." >&2
    form "${living:-$SLURM_JOB_NODELIST}" 180
fi
if [[ ! $step ]]; then
    echo "The cluster did not form; see the logs in $dir." >&2
    exit 1
fi
echo "$nodes of $SLURM_JOB_NUM_NODES nodes serve at $CHOLLA_SERVER; source $dir/env" >&2

if (($#)); then "$@"; else wait "$step"; fi
