#include "coordinator/api/access.h"

#include "base/error.h"
#include "protocol/wire/bake_terms.h"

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

std::string keys_of_artist(const std::string& artist, const std::string& packed) {
  std::vector<BlobId> keys = unpack_ids(packed, kMaxKeysPerRequest);
  for (BlobId& key : keys) key = key_of_artist(artist, key);
  return pack_ids(keys);
}

uint64_t number_of_artist(const std::string& artist, uint64_t number) {
  return key_of_artist(artist, {0, number}).low;
}

// Operators can replace any scene, so they share one part of the caches, which artists may read. No
// token has this name.
constexpr const char* kPublishers = "/";

std::string owner_of_entries(const pb::Caller& caller) {
  return is_operator(caller) ? kPublishers : caller.name();
}

void sign_search(pb::FindBakedRequest& search, const pb::Caller& caller) {
  search.set_bake(number_of_artist(caller.name(), search.bake()));
  search.set_published_keys(is_operator(caller) ? "" : keys_of_artist(kPublishers, search.keys()));
  search.set_keys(keys_of_artist(owner_of_entries(caller), search.keys()));
}

void sign_bake(pb::BakeRequest& bake, const pb::Caller& caller) {
  const std::string owner = owner_of_entries(caller);
  bake.set_bake(number_of_artist(caller.name(), bake.bake()));
  pb::BakeWork& work = *bake.mutable_work();
  work.set_artist(owner);
  work.set_round(number_of_artist(caller.name(), work.round()));
  if (!work.has_cache()) return;
  pb::CacheAccess& cache = *work.mutable_cache();
  const bool falls_back = cache.takes_published() && !is_operator(caller);
  cache.set_published_keys(falls_back ? keys_of_artist(kPublishers, cache.wanted_keys()) : "");
  cache.set_stored_keys(keys_of_artist(owner, cache.stored_keys()));
  cache.set_wanted_keys(keys_of_artist(owner, cache.wanted_keys()));
}

void bind_key(auto& change, const pb::Caller& caller) {
  if (change.change_key() == 0) return;
  auto asked = change;
  asked.clear_version();
  const BlobId hash = BlobId::of(bytes_of(asked.GetTypeName() + asked.SerializeAsString()));
  change.set_change_key(key_of_artist(caller.name(), hash).low);
}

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
    if (!is_operator(caller)) submit.set_replaces_only_own_files(true);
    if (!submit.request_key().empty())
      submit.set_request_key(caller.name() + ":" + submit.request_key());
  }
  if (request.has_find_baked()) sign_search(*request.mutable_find_baked(), caller);
  if (request.has_bake()) sign_bake(*request.mutable_bake(), caller);
  if (route_of(request).access != Access::kOwnSceneName || is_operator(caller)) return;
  Message& naming =
      *pb::ApiRequest::GetReflection()->MutableMessage(&request, chosen_field(request));
  const FieldDescriptor* field = field_named(naming, "name");
  const std::string name = naming.GetReflection()->GetString(naming, field);
  if (!name.empty())
    naming.GetReflection()->SetString(&naming, field, own_scene_name(caller, name));
}

void bind_change_key(pb::ApiRequest& request) {
  if (request.has_push()) bind_key(*request.mutable_push(), request.caller());
  if (request.has_remove()) bind_key(*request.mutable_remove(), request.caller());
  if (request.has_tidy()) bind_key(*request.mutable_tidy(), request.caller());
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
