#include "coordinator/api/access.h"

#include "base/error.h"

namespace ferry {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

const FieldDescriptor* chosen_field(const pb::ApiRequest& request) {
  return pb::ApiRequest::descriptor()->FindFieldByNumber(request.request_case());
}

const FieldDescriptor* field_named(const Message& message, const std::string& name) {
  const FieldDescriptor* field = message.GetDescriptor()->FindFieldByName(name);
  FERRY_ASSERT(field != nullptr);
  return field;
}

bool is_operator(const pb::Caller& caller) { return caller.role() == pb::Caller::OPERATOR; }

}  // namespace

bool may_use(const pb::Caller& caller, Access access) {
  if (access == Access::kAnyToken || is_operator(caller)) return true;
  return access != Access::kOperator && caller.role() == pb::Caller::ARTIST;
}

void sign(pb::ApiRequest& request, const pb::Caller& caller) {
  *request.mutable_caller() = caller;
  if (request.has_submit()) {
    pb::SubmitRequest& submit = *request.mutable_submit();
    submit.set_artist(caller.name());
    if (!submit.request_key().empty())
      submit.set_request_key(caller.name() + ":" + submit.request_key());
  }
  if (route_of(request).access != Access::kOwnSceneName || is_operator(caller)) return;
  Message& naming =
      *pb::ApiRequest::GetReflection()->MutableMessage(&request, chosen_field(request));
  const FieldDescriptor* field = field_named(naming, "name");
  const std::string name = naming.GetReflection()->GetString(naming, field);
  if (!name.empty())
    naming.GetReflection()->SetString(&naming, field, own_scene_name(caller, name));
}

std::optional<uint32_t> job_to_own(const pb::ApiRequest& request) {
  if (!request.has_caller() || is_operator(request.caller()) ||
      route_of(request).access != Access::kOwnJob) {
    return std::nullopt;
  }
  const Message& change =
      pb::ApiRequest::GetReflection()->GetMessage(request, chosen_field(request));
  return change.GetReflection()->GetUInt32(change, field_named(change, "job"));
}

std::string artist_in(const pb::ApiRequest& request) {
  return is_operator(request.caller()) ? "" : request.caller().name();
}

std::string own_scene_name(const pb::Caller& caller, const std::string& name) {
  const std::string prefix = caller.name() + "/";
  return name.starts_with(prefix) ? name : prefix + name;
}

}  // namespace ferry
