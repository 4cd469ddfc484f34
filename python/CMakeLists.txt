# Assembles the package for Debian's Python in the build directory, for the tests. setup.py builds the wheel.
pkg_check_modules(PYTHON QUIET IMPORTED_TARGET python3)
find_path(PYBIND11_INCLUDE_DIRECTORY pybind11/pybind11.h)
if(NOT PYTHON_FOUND OR NOT PYBIND11_INCLUDE_DIRECTORY)
  return()
endif()

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/dcfs)
add_library(dcfs_python MODULE native.cpp native_file.cpp termination_handler.cpp)
target_include_directories(dcfs_python PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(dcfs_python PRIVATE libdcfs PkgConfig::PYTHON)
set_target_properties(dcfs_python PROPERTIES OUTPUT_NAME _native PREFIX "" CXX_VISIBILITY_PRESET hidden
                                             LIBRARY_OUTPUT_DIRECTORY ${package_directory})
file(GLOB modules CONFIGURE_DEPENDS dcfs/*.py)
foreach(module ${modules})
  get_filename_component(name ${module} NAME)
  configure_file(${module} ${package_directory}/${name} COPYONLY)
endforeach()
