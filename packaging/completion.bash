# shellcheck shell=bash
_complete_dcfs() {
  mapfile -t COMPREPLY < <(dcfs complete -- "${COMP_WORDS[@]:1:COMP_CWORD}" 2>/dev/null)
  [[ ${COMPREPLY[0]-} != *= ]] || compopt -o nospace
}
complete -o default -F _complete_dcfs dcfs
