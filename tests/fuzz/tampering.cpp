#include "fuzz/tampering.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/text_format.h>

#include <cstring>

#include "fuzz/fuzzer.h"

namespace ferry::fuzz {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

struct Field {
  Message* owner;
  const FieldDescriptor* descriptor;
};

// Set or not, at any depth. The other members of a oneof would only make it another message.
void list_fields(Message& message, std::vector<Field>& fields, Random& random) {
  const auto& access = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor* field = message.GetDescriptor()->field(i);
    const int count =
        field->is_repeated() ? access.FieldSize(message, field) : access.HasField(message, field);
    if (count > 0 || field->real_containing_oneof() == nullptr) fields.push_back({&message, field});
    if (count == 0 || field->message_type() == nullptr) continue;
    const auto element = static_cast<int>(random.below(count));
    list_fields(field->is_repeated() ? *access.MutableRepeatedMessage(&message, field, element)
                                     : *access.MutableMessage(&message, field),
                fields, random);
  }
}

// In protobuf's text format, which spares us a setter for every type.
std::string scalar_text(const FieldDescriptor& field, uint32_t value, Random& random) {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL: return std::to_string(value % 2);
    case FieldDescriptor::CPPTYPE_UINT32: return std::to_string(value);
    case FieldDescriptor::CPPTYPE_UINT64:
      return std::to_string(random.chance(0.3f) ? uint64_t{value} << 32 | value : value);
    case FieldDescriptor::CPPTYPE_FLOAT:
    case FieldDescriptor::CPPTYPE_DOUBLE: return std::to_string(std::bit_cast<float>(value));
    case FieldDescriptor::CPPTYPE_MESSAGE: return "{}";
    case FieldDescriptor::CPPTYPE_STRING: return "''";
    default: return std::to_string(static_cast<int32_t>(value));
  }
}

}  // namespace

Tampering Tampering::draw(Random& random) {
  return {static_cast<uint32_t>(random.bits()), awkward_word(random)};
}

void Tampering::apply_to(Message& message) const {
  Random random(choice);
  std::vector<Field> fields;
  list_fields(message, fields, random);
  if (fields.empty()) return;
  const auto [owner, field] = fields[random.below(fields.size())];
  const auto& access = *owner->GetReflection();
  const int count = field->is_repeated() ? access.FieldSize(*owner, field) : 0;
  if (random.chance(0.1f)) return access.ClearField(owner, field);
  if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING &&
      (!field->is_repeated() || count > 0)) {
    std::string text =
        count > 0 ? access.GetRepeatedString(*owner, field, 0) : access.GetString(*owner, field);
    apply_to(text);
    return count > 0 ? access.SetRepeatedString(owner, field, 0, text)
                     : access.SetString(owner, field, text);
  }
  // This adds to a list. The new element may then take the place of another.
  const bool added = google::protobuf::TextFormat::ParseFieldValueFromString(
      scalar_text(*field, value, random), field, owner);
  if (!added || count == 0 || random.chance(0.3f)) return;
  access.SwapElements(owner, field, static_cast<int>(random.below(count)), count);
  access.RemoveLast(owner, field);
}

void Tampering::apply_to(std::string& bytes) const {
  Random random(~choice);
  const size_t place = random.below(bytes.size() + 1);
  if (random.chance(0.1f)) return bytes.resize(place);
  const size_t size = random.chance(0.5f) ? 1 : sizeof value;
  bytes.resize(std::max(bytes.size(), place + size));
  std::memcpy(&bytes[place], &value, size);
}

}  // namespace ferry::fuzz
