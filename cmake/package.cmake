# What is installed, and the Debian package of it that `./run package` makes.
set(deploy ${PROJECT_SOURCE_DIR}/deploy)
set(doc share/doc/ferry)

install(TARGETS ferry ferry-vdb)
install(FILES ${deploy}/ferry.toml DESTINATION /etc/ferry)
install(DIRECTORY ${deploy}/systemd/ DESTINATION /lib/systemd/system)
install(DIRECTORY ${deploy}/prometheus DESTINATION share/ferry)
install(PROGRAMS ${deploy}/slurm-farm.sh DESTINATION share/ferry)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${doc})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION ${doc}
  USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/hosts DESTINATION share/ferry PATTERN __pycache__ EXCLUDE)
install(FILES ${deploy}/debian/copyright DESTINATION ${doc})
install(FILES ${PROJECT_SOURCE_DIR}/python/ferry.py DESTINATION lib/python3/dist-packages)
install(FILES ${PROJECT_SOURCE_DIR}/wheels.txt DESTINATION lib/ferry)
install(FILES ${PROJECT_SOURCE_DIR}/tools/section_entries.awk DESTINATION lib/ferry/tools)
install(PROGRAMS ${PROJECT_SOURCE_DIR}/tools/install_wheels.sh DESTINATION lib/ferry/tools)

function(install_completion shell folder name)
  set(script ${PROJECT_BINARY_DIR}/completion.${shell})
  install(CODE "execute_process(COMMAND \"$<TARGET_FILE:ferry>\" completion ${shell}
                  OUTPUT_FILE \"${script}\" COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES ${script} DESTINATION share/${folder} RENAME ${name})
endfunction()
install_completion(bash bash-completion/completions ferry)
install_completion(zsh zsh/vendor-completions _ferry)
install_completion(fish fish/vendor_completions.d ferry.fish)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME ferry)
set(CPACK_PACKAGE_CONTACT "The Ferry authors <root@localhost>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "path tracer for scenes that fit on no one machine")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "Ferry renders one frame on many machines by sending rays to the geometry.
The image is the same, bit for bit, whatever fails on the way.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION graphics)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, libcurl4 (>= 7.87)")
# Only three machines need it, and Debian starts an etcd wherever it is installed.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, etcd-client, python3, python3-venv")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${deploy}/debian/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_STRIP_FILES ON)
include(CPack)
