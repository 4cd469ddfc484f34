#compdef dcfs
local -a candidates=(${(f)"$(dcfs complete -- "${(@)words[2,CURRENT]}" 2>/dev/null)"})
compadd -S '' -- ${(M)candidates:#*=} || compadd -- $candidates || _files
