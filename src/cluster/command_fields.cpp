#include "cluster/command_fields.h"

#include <vector>

#include "proto/feature_level.pb.h"

namespace dcfs {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::vector<const FieldDescriptor*> list_set_fields(const Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  return fields;
}

FeatureLevel get_field_level(const FieldDescriptor& field) {
  return {field.options().GetExtension(proto::feature_level)};
}

// Returns the first error that `check` returns for `message` or for a message nested in it.
Status check_recursively(const Message& message, const auto& check) {
  DCFS_RETURN_IF_ERROR(check(message));
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  for (const FieldDescriptor* field : list_set_fields(message)) {
    if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) continue;
    if (!field->is_repeated()) {
      DCFS_RETURN_IF_ERROR(check_recursively(reflection.GetMessage(message, field), check));
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      DCFS_RETURN_IF_ERROR(check_recursively(reflection.GetRepeatedMessage(message, field, index), check));
    }
  }
  return {};
}

Status check_fields_are_known(const Message& message) {
  const google::protobuf::UnknownFieldSet& unknown_fields = message.GetReflection()->GetUnknownFields(message);
  if (unknown_fields.empty()) return {};
  return make_error(ErrorCode::kUnsupported, "this program does not know field {} of {}",
                    unknown_fields.field(0).number(), message.GetTypeName());
}

}  // namespace

Status check_field_levels(const Message& command, FeatureLevel level) {
  if (level >= kMaxFeatureLevel) return {};
  return check_recursively(command, [level](const Message& message) -> Status {
    for (const FieldDescriptor* field : list_set_fields(message)) {
      if (get_field_level(*field) <= level) continue;
      return make_error(ErrorCode::kUnavailable, "{} requires feature level {}, but this server is at level {}",
                        field->full_name(), get_field_level(*field).number, level.number);
    }
    return {};
  });
}

void clear_fields_above_level(Message& command, FeatureLevel level) {
  if (level >= kMaxFeatureLevel) return;
  const google::protobuf::Reflection& reflection = *command.GetReflection();
  for (const FieldDescriptor* field : list_set_fields(command)) {
    if (get_field_level(*field) > level) {
      reflection.ClearField(&command, field);
    } else if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) {
      continue;
    } else if (field->is_repeated()) {
      for (int index = 0; index < reflection.FieldSize(command, field); ++index) {
        clear_fields_above_level(*reflection.MutableRepeatedMessage(&command, field, index), level);
      }
    } else {
      clear_fields_above_level(*reflection.MutableMessage(&command, field), level);
    }
  }
}

Status prepare_logged_command(Message& command, FeatureLevel level) {
  if (level > kMaxFeatureLevel) {
    return make_error(ErrorCode::kUnsupported, "the command has feature level {}, but this program supports at most {}",
                      level.number, kMaxFeatureLevel.number);
  }
  // A leader without kStrictCommands logs the fields of a newer sender without knowing them, and ignores them.
  clear_fields_above_level(command, level);
  return level.has_feature(features::kStrictCommands) ? check_recursively(command, check_fields_are_known) : Status();
}

}  // namespace dcfs
