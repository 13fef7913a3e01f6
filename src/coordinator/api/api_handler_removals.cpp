// How ApiHandler removes a scene, a name of one, or the images of its jobs.

#include "coordinator/api/access.h"
#include "coordinator/api/api_handler.h"

namespace ferry {

void ApiHandler::remove(const pb::ApiRequest& request, const Reply& reply) {
  const pb::RemoveRequest& removal = request.remove();
  const std::string id = blob_id(removal.scene()).hex();
  if (!library_.has_made(removal.change_key())) {
    if (library_.is_late(removal, id, reply)) return;
    if (const auto scene = library_.scenes().find(id); scene != library_.scenes().end())
      remove(scene->second, removal, artist_in(request));
  }
  context_.election.confirm([this, id, reply] {
    pb::ApiResponse response;
    if (const auto scene = library_.scenes().find(id); scene != library_.scenes().end())
      *response.mutable_scene() = library_.info(scene->second);
    reply.send(std::move(response));
  });
}

// The source that was pushed under the name, or else the only one that has been submitted under it.
// Zero if there is none, as when the name has been removed.
uint64_t ApiHandler::file_meant_by(const std::string& name, const HeldScene& scene) const {
  const pb::NameRecord* named = library_.names().find(name);
  if (named == nullptr) return 0;
  if (named->is_kept()) return named->source();
  std::set<uint64_t> sources;
  for (const uint32_t number : scene.pins()) {
    const auto job = board_.jobs().find(number);
    if (job == board_.jobs().end()) continue;
    const pb::JobRecord& record = job->second.record();
    if (record.source() != 0 && record.scene_name() == name) sources.insert(record.source());
  }
  return sources.size() == 1 ? *sources.begin() : 0;
}

// An artist may remove only their own names for a scene, and only their own jobs' images. The
// images go first, so that a removal that etcd has is complete. Two people may have pushed the same
// content, so the removal of a name leaves the images that were submitted by another name or by a
// path, whatever has become of that name.
void ApiHandler::remove(HeldScene& scene, const pb::RemoveRequest& removal,
                        const std::string& artist) {
  const std::string& id = scene.record().index().id();
  const std::vector<std::string> names = library_.names_of(id);
  const bool may_remove = artist.empty() || std::ranges::count(names, removal.name()) > 0;
  const bool wants_only_images = names.empty() && !removal.jobs().empty();
  if (!may_remove && !wants_only_images && !scene.record().removed())
    throw BadInput("an artist can remove a scene only by a name of their own; ask an operator");
  const bool keeps_a_name = std::ranges::count(names, removal.name()) < std::ssize(names);
  const uint64_t own_file = file_meant_by(removal.name(), scene);
  const auto is_spared = [&](const pb::JobRecord& job) {
    const bool is_another_file = job.source() != 0 && job.source() != own_file;
    const bool is_by_that_name = !is_another_file && job.scene_name() == removal.name();
    return !removal.name().empty() && !is_by_that_name &&
           (keeps_a_name || !job.scene_name().empty());
  };
  for (const uint32_t number : removal.jobs()) {
    if (Sequence* sequence = sequences_.find(number);
        sequence != nullptr && sequence->has_ended() && !sequence->reels().empty()) {
      pb::JobRecord frame = sequence->reels().begin()->second.needs();
      frame.set_scene_name(sequence->record().scene_name());
      if (scene.pins().contains(number) && !is_spared(frame) &&
          (artist.empty() || frame.artist() == artist))
        sequence->give_up_scene(id);
    }
    const auto job = board_.jobs().find(number);
    if (job == board_.jobs().end() || !job->second.has_ended()) continue;
    const pb::JobRecord& record = job->second.record();
    if (is_spared(record)) continue;
    if (record.scene() == id && (artist.empty() || record.artist() == artist))
      board_.forget(number);
  }
  if (may_remove) library_.remove(scene, removal.name(), removal.change_key(), !artist.empty());
}

}  // namespace ferry
