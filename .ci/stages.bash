# Runs stages side by side, each on CPUs of its own or in the time that those leave idle. It needs Linux and bash 5.1.
# The caller sets stage_pattern, and ends with report_stages.

log_directory=bin/ci-logs
failure_excerpt_lines=60
free_cpus=()
for range in $(taskset --cpu-list --pid $$ | sed 's/.*: //; s/,/ /g'); do
  mapfile -t -O ${#free_cpus[@]} free_cpus < <(seq "${range%-*}" "${range#*-}")
done
total_cpu_count=${#free_cpus[@]}
# These three map the process ID of each running stage.
declare -A stage_names=() stage_cpus=() stage_start_seconds=()
summary_rows=() failed_stages=()
# Each queued stage is its quoted name and command. One alone leaves CPUs idle while it links, but two need the memory of eight CPUs.
background_queue=() max_background_stage_count=$((total_cpu_count < 8 ? 1 : 2))
declare -A is_background_stage=()

rm -rf "$log_directory"
# Job control gives each stage a process group, so that an interrupted run can end all of its processes.
set -m
trap 'for process_id in "${!stage_names[@]}"; do kill -- "-$process_id"; done' EXIT

# start_stage NAME CPU_COUNT COMMAND... waits until that many CPUs are free, or all if there are fewer, and starts COMMAND on them.
# With a CPU_COUNT of "shared" it starts at once, on all CPUs, and reserves none.
start_stage() {
  local name=$1 cpu_count=$2 command=("${@:3}") cpus=()
  [[ $name =~ $stage_pattern ]] || return 0
  if [[ $cpu_count != shared ]]; then
    cpu_count=$((cpu_count < total_cpu_count ? cpu_count : total_cpu_count))
    while ((${#free_cpus[@]} < cpu_count)); do
      wait_for_one_stage
    done
    cpus=("${free_cpus[@]:0:cpu_count}")
    free_cpus=("${free_cpus[@]:cpu_count}")
    command=(taskset --cpu-list "$(IFS=,; echo "${cpus[*]}")" "${command[@]}")
  fi
  echo "#### start $name at $SECONDS s: ${command[*]}"
  mkdir -p "$(dirname "$log_directory/$name")"
  (
    TIMEFORMAT='%0R %0U %0S'
    time "${command[@]}" &>"$log_directory/$name.log"
  ) </dev/null 2>"$log_directory/$name.time" &
  stage_names[$!]=$name stage_cpus[$!]=${cpus[*]} stage_start_seconds[$!]=$SECONDS
}

# queue_background_stage NAME COMMAND... runs COMMAND on all CPUs, but only while no other stage needs them. So it must have no time limit.
queue_background_stage() {
  [[ $1 =~ $stage_pattern ]] || return 0
  background_queue+=("${*@Q}")
  start_background_stages
}

start_background_stages() {
  local stage_arguments
  while ((${#background_queue[@]} > 0 && ${#is_background_stage[@]} < max_background_stage_count)); do
    eval "stage_arguments=(${background_queue[0]})"
    background_queue=("${background_queue[@]:1}")
    start_stage "${stage_arguments[0]}" shared chrt --idle 0 "${stage_arguments[@]:1}"
    is_background_stage[$!]=true
  done
}

# wait_for_one_stage prints the output of the next stage that ends, and frees its CPUs.
wait_for_one_stage() {
  local process_id result=ok wall_seconds user_seconds system_seconds cpus
  wait -n -p process_id "${!stage_names[@]}" || result=FAILED
  local name=${stage_names[$process_id]}
  read -r wall_seconds user_seconds system_seconds < <(tail -n 1 "$log_directory/$name.time")
  read -ra cpus <<<"${stage_cpus[$process_id]}"
  free_cpus+=("${cpus[@]}")
  echo "#### $result $name after $wall_seconds s"
  cat "$log_directory/$name.log"
  summary_rows+=("$result $name ${stage_start_seconds[$process_id]} $wall_seconds $((user_seconds + system_seconds)) ${#cpus[@]}")
  [[ $result == ok ]] || failed_stages+=("$name")
  unset "stage_names[$process_id]" "is_background_stage[$process_id]"
  start_background_stages
}

wait_for_background_stages() {
  while ((${#is_background_stage[@]} > 0)); do
    wait_for_one_stage
  done
}

wait_for_stages() {
  while ((${#stage_names[@]} > 0)); do
    wait_for_one_stage
  done
}

# report_stages waits for every stage, and fails if one has failed or none has run.
report_stages() {
  wait_for_stages
  local name row
  for row in "RESULT STAGE START_S WALL_S CPU_S RESERVED_CPUS" "${summary_rows[@]}"; do
    # shellcheck disable=SC2086
    printf '%-7s %-36s %7s %7s %7s %14s\n' $row
  done
  # The failures come last, for readers who get only the end of the output.
  for name in "${failed_stages[@]}"; do
    echo "#### end of $log_directory/$name.log"
    tail -n $failure_excerpt_lines "$log_directory/$name.log"
  done
  echo "${#failed_stages[@]} of ${#summary_rows[@]} stages failed, in $SECONDS s on $total_cpu_count CPUs${failed_stages:+: ${failed_stages[*]}}"
  ((${#failed_stages[@]} == 0 && ${#summary_rows[@]} > 0))
}
