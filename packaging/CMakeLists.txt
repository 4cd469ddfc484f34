# The install rules and the Debian package. Both need the targets dcfs and libdcfs to be built.
set(CMAKE_INSTALL_LIBDIR lib)  # dcfs.pc finds the headers relative to it.
include(GNUInstallDirs)
set(data ${CMAKE_INSTALL_DATADIR})

install(TARGETS dcfs dcfs-bench libdcfs)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/dcfs TYPE INCLUDE)
configure_file(dcfs.pc.in dcfs.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/dcfs.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(PROGRAMS mount.dcfs TYPE SBIN)
install(FILES dcfs-server.service dcfs-monitor.service dcfs-backup.service dcfs-backup.timer
        DESTINATION lib/systemd/system)
install(PROGRAMS exclude-from-updatedb DESTINATION ${data}/dcfs)
install(FILES completion.bash DESTINATION ${data}/bash-completion/completions RENAME dcfs)
install(FILES completion.zsh DESTINATION ${data}/zsh/vendor-completions RENAME _dcfs)
install(FILES ${PROJECT_SOURCE_DIR}/monitoring/alerts.yml DESTINATION ${data}/dcfs OPTIONAL)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ ${PROJECT_SOURCE_DIR}/examples TYPE DOC PATTERN __pycache__ EXCLUDE)

set(manual ${CMAKE_CURRENT_BINARY_DIR}/dcfs.1.gz)
install(CODE "execute_process(COMMAND sh -c \"./dcfs manual && ./dcfs-bench manual\" COMMAND gzip -9 --no-name
                              WORKING_DIRECTORY \"$<TARGET_FILE_DIR:dcfs>\"
                              OUTPUT_FILE \"${manual}\" COMMAND_ERROR_IS_FATAL ANY)")
install(FILES ${manual} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The dcfs developers <dcfs@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "declustered, erasure-coded distributed file system")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The server, the FUSE mount, the administration commands, and libdcfs with its
C and C++ headers.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE xz)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
# Only users other than root need fusermount3.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS fuse3)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_SOURCE_GENERATOR "")
include(CPack)
