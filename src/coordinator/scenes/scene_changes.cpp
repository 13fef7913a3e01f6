#include "coordinator/scenes/scene_changes.h"

namespace ferry {
namespace {

constexpr size_t kSlots = 4096;
constexpr int kKeysKept = 512;

size_t slot_of(const std::string& subject) { return BlobId::of(bytes_of(subject)).low % kSlots; }

}  // namespace

SceneChanges::SceneChanges(LeaderContext& context, const Election::Entries& entries)
    : context_(context), first_version_(context.farm.scenes_version()), changed_at_(kSlots) {
  const auto found = entries.find(kKey);
  if (found == entries.end() || !latest_.ParseFromString(found->second) ||
      latest_.version() != first_version_)
    latest_.Clear();
}

bool SceneChanges::has_made(uint64_t key) const {
  return key != 0 && std::ranges::count(latest_.keys(), key) > 0;
}

bool SceneChanges::remembers(uint64_t version) const {
  const uint64_t now = context_.farm.scenes_version();
  return version <= now && now - version <= static_cast<uint64_t>(latest_.keys_size());
}

bool SceneChanges::is_late(uint64_t version, const std::vector<std::string>& subjects) const {
  return version < first_version_ || version > context_.farm.scenes_version() ||
         std::ranges::any_of(subjects, [&](const std::string& subject) {
           return version < changed_at_[slot_of(subject)];
         });
}

void SceneChanges::turn_away(uint64_t version, const Reply& reply) const {
  pb::ApiResponse response = api_refusal(
      pb::ApiResponse::CONFLICT,
      remembers(version)
          ? "the scenes have changed meanwhile; ask again with this version"
          : "the scenes have changed meanwhile, perhaps by an earlier try of this request; look at "
            "them before asking again");
  response.set_scenes_version(context_.farm.scenes_version());
  response.set_may_have_been_made(!remembers(version));
  context_.election.confirm([reply, response] { reply.send(response); });
}

void SceneChanges::record(uint64_t key, const std::vector<std::string>& subjects,
                          Election::Writes& writes) {
  context_.farm.raise_scenes_version();
  latest_.set_version(context_.farm.scenes_version());
  for (const std::string& subject : subjects) changed_at_[slot_of(subject)] = latest_.version();
  if (latest_.keys_size() >= kKeysKept) latest_.mutable_keys()->erase(latest_.keys().begin());
  latest_.add_keys(key);
  writes[FarmState::kKey] = context_.farm.serialized();
  writes[kKey] = latest_.SerializeAsString();
}

}  // namespace ferry
