# Builds the directory <name> as the library dcfs_<name>. The remaining arguments are its dependencies.
function(dcfs_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(NOT sources)
    add_library(dcfs_${name} INTERFACE)
    target_link_libraries(dcfs_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(dcfs_${name} STATIC ${sources})
  target_include_directories(dcfs_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(dcfs_${name} PUBLIC ${ARGN})
endfunction()

# Builds an installed program. The remaining arguments are its dependencies.
function(dcfs_add_program name source)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${ARGN})
  # Gives the backtrace of a crash its function names, also in a stripped executable.
  set_target_properties(${name} PROPERTIES ENABLE_EXPORTS ON)
  # glibc's allocator takes over a third of a busy shard leader's time. The sanitizers bring their own.
  if(NOT DCFS_SANITIZERS)
    target_link_libraries(${name} PRIVATE PkgConfig::JEMALLOC)
  endif()
endfunction()

# Lets the sources of `target` include each of the remaining arguments, as <path>.inc, to get its text as a literal.
function(dcfs_embed_text target)
  foreach(path ${ARGN})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
    file(READ ${path} text)
    file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/${path}.inc CONTENT "R\"text(@text@)text\"" @ONLY)
  endforeach()
endfunction()

# Builds tests/<kind>/<name> as the executable <kind>_<name>_test. The remaining arguments are its dependencies.
function(dcfs_add_test kind name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${kind}/${name}/*.cpp)
  if(NOT sources)
    return()
  endif()
  set(target ${kind}_${name}_test)
  add_executable(${target} ${sources})
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${target} PRIVATE ${ARGN} GTest::gmock GTest::gtest_main ${RAPIDCHECK_LIBRARY})
  gtest_discover_tests(${target} DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${kind} TIMEOUT 600)
endfunction()
