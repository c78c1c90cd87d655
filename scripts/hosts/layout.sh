# shellcheck shell=bash
# Reads the layout that form-network writes. The including script defines fail.

# read_layout NETWORK HOST sets names and the three maps, and requires that HOST has a process.
read_layout() {
  local host role name port
  declare -ga names=()
  declare -gA host_by_name=() role_by_name=() port_by_name=()
  [[ -f $1/layout ]] || fail "NETWORK is '$1', expected a directory of form-network"
  while read -r host role name port; do
    names+=("$name")
    host_by_name[$name]=$host role_by_name[$name]=$role port_by_name[$name]=$port
  done <"$1/layout"
  [[ " ${host_by_name[*]} " == *" $2 "* ]] || fail "HOST is '$2', expected a host of $1/layout"
}

is_node() { [[ ${role_by_name[$1]} != generator && ${role_by_name[$1]} != coordinator ]]; }

# fetch_admin_path NAME PATH prints the body of a node's response, or nothing if there is none in time.
fetch_admin_path() {
  local timeout_seconds=3
  # shellcheck disable=SC2016 # The inner shell expands its arguments.
  timeout "$timeout_seconds" bash -c 'exec 3<>"/dev/tcp/$1/$2" && printf "GET %s HTTP/1.0\r\nHost: %s:%s\r\n\r\n" "$3" "$1" "$2" >&3 && exec sed "1,/^\r$/d" <&3' \
    fetch "${host_by_name[$1]}" "${port_by_name[$1]}" "$2" 2>/dev/null || true
}
