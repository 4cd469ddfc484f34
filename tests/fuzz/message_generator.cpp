#include "fuzz/message_generator.h"

#include <google/protobuf/reflection.h>

namespace dcfs {
namespace {

using google::protobuf::Message;

constexpr int kMaxDepth = 5;

// Returns one name for the fields that hold the same kind of value.
std::string get_value_kind(const google::protobuf::FieldDescriptor& field) {
  const std::string& name = field.name() == "id" ? field.full_name() : field.name();
  for (const char* word : {"inode_id", "directory_id", "parent_id"}) {
    if (name.find(word) != std::string::npos) return "inode_id";
  }
  for (const char* word : {"stripe_id", "Stripe.id", "first_id"}) {
    if (name.find(word) != std::string::npos) return "stripe_id";
  }
  return name;
}

template <typename Value>
const Value* choose_known_value(FuzzedDataProvider& input, const std::vector<Value>& values) {
  const auto selector = input.ConsumeIntegral<uint8_t>();
  return values.empty() || selector >= 208 ? nullptr : &values[values.size() - 1 - selector % values.size()];
}

void remember_value(auto& values, auto value) {
  if (std::ranges::find(values, value) == values.end()) values.push_back(std::move(value));
}

}  // namespace

void MessageGenerator::learn_values(const Message& message) {
  remember_value(messages_[message.GetTypeName()], message.SerializeAsString());
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const Field*> fields;
  reflection.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (field->cpp_type() == Field::CPPTYPE_MESSAGE && field->is_repeated()) {
      for (const Message& element : reflection.GetRepeatedFieldRef<Message>(message, field)) learn_values(element);
    } else if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
      learn_values(reflection.GetMessage(message, field));
    } else if (field->cpp_type() == Field::CPPTYPE_UINT64 && !field->is_repeated()) {
      remember_value(integers_[get_value_kind(*field)], reflection.GetUInt64(message, field));
    } else if (field->cpp_type() == Field::CPPTYPE_UINT32 && !field->is_repeated()) {
      remember_value(integers_[get_value_kind(*field)], uint64_t{reflection.GetUInt32(message, field)});
    }
  }
}

void MessageGenerator::fill_message(Message& message, int depth) {
  if (depth > kMaxDepth) return;
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const Field& field = *message.GetDescriptor()->field(index);
    const int selector = input_.ConsumeIntegralInRange(0, 3);
    const bool is_optional = field.has_presence() && field.cpp_type() != Field::CPPTYPE_MESSAGE;
    const int count = field.is_repeated() ? selector : selector > (is_optional ? 1 : 0) || !field.has_presence();
    for (int done_count = 0; done_count < count; ++done_count) add_value(message, field, depth);
  }
}

uint64_t MessageGenerator::choose_integer(const Field& field) {
  const uint64_t* known = choose_known_value(input_, integers_[get_value_kind(field)]);
  return known != nullptr ? *known : consume_edge_integer(input_);
}

std::string MessageGenerator::choose_string() {
  const auto selector = input_.ConsumeIntegral<uint8_t>();
  if (selector < 208) return {static_cast<char>('a' + selector % 4)};
  if (selector < 240) return input_.ConsumeRandomLengthString(16);
  return std::string(consume_edge_integer(input_) % 70'000, 'x');
}

void MessageGenerator::fill_submessage(Message& message, int depth) {
  const std::string* known = choose_known_value(input_, messages_[message.GetTypeName()]);
  if (known == nullptr) {
    fill_message(message, depth);
    return;
  }
  message.ParseFromString(*known);
  const int field_count = message.GetDescriptor()->field_count();
  const int index = input_.ConsumeIntegralInRange(0, 2 * field_count);
  if (index < field_count) add_value(message, *message.GetDescriptor()->field(index), depth);
}

void MessageGenerator::add_value(Message& message, const Field& field, int depth) {
  using google::protobuf::Reflection;
  const Reflection& reflection = *message.GetReflection();
  const auto store = [&](auto set, auto add, auto value) {
    (reflection.*(field.is_repeated() ? add : set))(&message, &field, std::move(value));
  };
  switch (field.cpp_type()) {
    case Field::CPPTYPE_UINT64:
      return store(&Reflection::SetUInt64, &Reflection::AddUInt64, choose_integer(field));
    case Field::CPPTYPE_UINT32:
      return store(&Reflection::SetUInt32, &Reflection::AddUInt32, choose_integer(field));
    case Field::CPPTYPE_INT64:
      return store(&Reflection::SetInt64, &Reflection::AddInt64, choose_integer(field));
    case Field::CPPTYPE_INT32:
      return store(&Reflection::SetInt32, &Reflection::AddInt32, choose_integer(field));
    case Field::CPPTYPE_ENUM:
      return store(&Reflection::SetEnumValue, &Reflection::AddEnumValue, choose_integer(field));
    case Field::CPPTYPE_BOOL:
      return store(&Reflection::SetBool, &Reflection::AddBool, input_.ConsumeBool());
    case Field::CPPTYPE_STRING:
      return store(&Reflection::SetString, &Reflection::AddString, choose_string());
    case Field::CPPTYPE_MESSAGE:
      return fill_submessage(*(field.is_repeated() ? reflection.AddMessage(&message, &field)
                                                   : reflection.MutableMessage(&message, &field)),
                             depth + 1);
    case Field::CPPTYPE_DOUBLE:
    case Field::CPPTYPE_FLOAT:
      return;  // No request or record has one.
  }
}

}  // namespace dcfs
