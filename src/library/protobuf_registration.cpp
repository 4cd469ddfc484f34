// Keeps the schemas of libdcfs out of Protobuf's process-wide tables. Protobuf aborts at a duplicate, so a process
// could not load a second copy of the library. The linker redirects three of its functions here, with --wrap.
//
// Any use of a descriptor or of reflection in a client would register the schemas after all.
#include <algorithm>
#include <string>
#include <typeinfo>

#include <google/protobuf/message.h>
#include <boost/algorithm/string/replace.hpp>
#include <boost/core/demangle.hpp>

namespace dcfs::library {

// The static initializers of the generated code call these two, whose arguments do not matter here.
void skip_schema_registration() asm(
    "__wrap__ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE");
void skip_extension_registration() asm(
    "__wrap__ZN6google8protobuf8internal12ExtensionSet17RegisterExtensionEPKNS0_11MessageLiteEihbbPFPKcS7_PNS1_"
    "12ParseContextEE");
// Replaces Message::GetTypeName(), which reads the descriptor.
std::string get_type_name(const google::protobuf::Message& message) asm(
    "__wrap__ZNK6google8protobuf7Message11GetTypeNameB5cxx11Ev");

void skip_schema_registration() {}

void skip_extension_registration() {}

// The class of the message dcfs.proto.Lookup.Request is dcfs::proto::Lookup_Request.
std::string get_type_name(const google::protobuf::Message& message) {
  std::string name = boost::core::demangle(typeid(message).name());
  boost::replace_all(name, "::", ".");
  std::ranges::replace(name, '_', '.');
  return name;
}

}  // namespace dcfs::library
