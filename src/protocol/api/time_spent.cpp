#include "protocol/api/time_spent.h"

namespace ferry {

using google::protobuf::Message;

double total_seconds(const Message& times) {
  const auto& fields = *times.GetReflection();
  double total = 0;
  for (int i = 0; i < times.GetDescriptor()->field_count(); ++i) {
    const auto* field = times.GetDescriptor()->field(i);
    total += field->message_type() != nullptr ? total_seconds(fields.GetMessage(times, field))
                                              : fields.GetDouble(times, field);
  }
  return total;
}

void add_seconds(const Message& times, double weight, Message& sum) {
  const auto& fields = *times.GetReflection();
  for (int i = 0; i < times.GetDescriptor()->field_count(); ++i) {
    const auto* field = times.GetDescriptor()->field(i);
    if (field->message_type() != nullptr) {
      add_seconds(fields.GetMessage(times, field), weight, *fields.MutableMessage(&sum, field));
    } else {
      fields.SetDouble(&sum, field,
                       fields.GetDouble(sum, field) + weight * fields.GetDouble(times, field));
    }
  }
}

}  // namespace ferry
