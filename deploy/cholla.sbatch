#!/usr/bin/env bash
# A Cholla cluster for the length of one Slurm job, with a node on each machine.
#
#   sbatch --nodes 16 deploy/cholla.sbatch cholla fit data.csv    # runs the command, then ends with its status
#   sbatch --nodes 16 deploy/cholla.sbatch                        # serves until its time is up
#
# Submit it from a folder that all machines share, with `cholla` on the PATH. It makes cholla-JOB/ there, for the
# nodes' data and logs; `source cholla-JOB/env` points a shell at the cluster. Ports are $CHOLLA_PORT (7400) and the
# next, and $CHOLLA_NODE_FLAGS go to every node.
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
mkdir -m 700 "$dir"
for name in secret token; do od -An -N32 -tx1 /dev/urandom | tr -d ' \n' >"$dir/$name"; done
sinfo --noheader --Node --nodes "$SLURM_JOB_NODELIST" --Format NodeList:255,NodeAddr:255 | sort -u >"$dir/addresses"

first_three() { head -3 "$dir/addresses" | awk -v form="$1" '{printf (NR > 1 ? "," : "") form, $2}'; }
seeds=$(first_three "%s:$port")
export seeds
# Each job is a new cluster.
head -3 "$dir/addresses" | while read -r name _; do mkdir "$dir/$name" && touch "$dir/$name/found"; done
printf 'export CHOLLA_SERVER=%q CHOLLA_TOKEN=%q\n' "$(first_three "http://%s:$((port + 1))")" "$(<"$dir/token")" >"$dir/env"
# shellcheck source=/dev/null
source "$dir/env"

node() {
    local me
    me=$(awk -v name="$SLURMD_NODENAME" '$1 == name {print $2}' "$dir/addresses")
    # shellcheck disable=SC2086
    exec cholla node --data "$dir/$SLURMD_NODENAME" --listen "$me:$port" --http "$me:$((port + 1))" --seeds "$seeds" \
        --secret-file "$dir/secret" --token-file "$dir/token" ${CHOLLA_NODE_FLAGS:-} 2>"$dir/$SLURMD_NODENAME.log"
}
srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none bash -c "$(declare -f node); node" &
step=$!
trap 'scancel --signal=INT "$SLURM_JOB_ID" || true; wait' EXIT

# After a minute it goes on with those that have come; the others may still join.
until nodes=$(cholla status 2>/dev/null | awk 'NR == 1 {print $1}') && ((nodes == SLURM_JOB_NUM_NODES || SECONDS > 60)); do
    if ((SECONDS > 180)) || ! kill -0 "$step" 2>/dev/null; then
        echo "The cluster did not form; see the logs in $dir." >&2
        exit 1
    fi
    sleep 0.5
done
echo "$nodes of $SLURM_JOB_NUM_NODES nodes serve at $CHOLLA_SERVER; source $dir/env" >&2

if (($#)); then "$@"; else wait "$step"; fi
