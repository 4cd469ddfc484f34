#pragma once

#include <google/protobuf/message.h>

#include <map>
#include <string>
#include <vector>

#include "fuzz/fuzz_support.h"

namespace dcfs {

// Fills Protobuf messages from a fuzzer's input. Random ids never name anything, so it reuses the values that it has
// seen, which lets a request get past the first lookup.
class MessageGenerator {
 public:
  explicit MessageGenerator(FuzzedDataProvider& input) : input_(input) {}

  // Remembers the integers in `message` by field name, and its submessages by type.
  void learn_values(const google::protobuf::Message& message);
  // Sets or changes some of the fields of `message`.
  void fill_message(google::protobuf::Message& message, int depth = 0);

 private:
  using Field = google::protobuf::FieldDescriptor;

  uint64_t choose_integer(const Field& field);
  std::string choose_string();
  void fill_submessage(google::protobuf::Message& message, int depth);
  // Sets a singular field, or appends to a repeated one.
  void add_value(google::protobuf::Message& message, const Field& field, int depth);

  FuzzedDataProvider& input_;
  std::map<std::string, std::vector<uint64_t>> integers_;
  std::map<std::string, std::vector<std::string>> messages_;
};

}  // namespace dcfs
