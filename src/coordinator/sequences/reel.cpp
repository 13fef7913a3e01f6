#include "coordinator/sequences/reel.h"

#include "base/frame_list.h"
#include "coordinator/blobs/shot_store.h"
#include "coordinator/jobs/job_requests.h"
#include "coordinator/sequences/frame_sizes.h"
#include "protocol/outputs.h"
#include "render/frame.h"
#include "render/shot_names.h"
#include "render/shot_text.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// These keep a reel well within one transaction, and its making within a second or so.
constexpr uint32_t kMostFramesInAReel = 256;
constexpr size_t kMostEditBytes = 384 * kKilobyte;
constexpr size_t kMostTextInAReel = 16 * kMegabyte;

pb::ShotEdits::Edit edit_between(std::string_view from, std::string_view to) {
  const size_t head = std::ranges::mismatch(from, to).in1 - from.begin();
  from.remove_prefix(head);
  to.remove_prefix(head);
  const size_t tail =
      std::mismatch(from.rbegin(), from.rend(), to.rbegin(), to.rend()).first - from.rbegin();
  pb::ShotEdits::Edit edit;
  edit.set_head(static_cast<uint32_t>(head));
  edit.set_tail(static_cast<uint32_t>(tail));
  edit.set_middle(std::string(to.substr(0, to.size() - tail)));
  return edit;
}

std::string edited(std::string_view from, const pb::ShotEdits::Edit& edit) {
  if (uint64_t{edit.head()} + edit.tail() > from.size()) throw BadInput("its record is malformed");
  return fmt::format("{}{}{}", from.substr(0, edit.head()), edit.middle(),
                     from.substr(from.size() - edit.tail()));
}

Shot shot_at(const std::string& json, int frame, const pb::SequenceOrder& order,
             const SceneIndex& index) {
  const std::string source = fmt::format("the shot of frame {}", frame);
  if (json.size() > kMaxSubmittedShotBytes)
    throw BadInput("{}: a farm takes {} at most", source, format_size(kMaxSubmittedShotBytes));
  const ShotText text(json, source);
  Shot shot = text.is_complete() && !text.has_any_keys()
                  ? parse_shot(json, source)
                  : text.lay_over(index.shots(), {.frame = frame}).shot;
  if (order.shots().empty() && shot.source_shutter && !text.is_animated()) {
    throw BadInput(
        "the scene was baked at one frame of an animated file, so it would stand still; send each "
        "frame's scene, or a shot with keys");
  }
  if (order.denoise()) shot.aovs.albedo = shot.aovs.normal = true;
  check_layers(shot, source);
  if (const std::optional<double> shutter = text.shutter_at(frame)) shot.exr.shutter = shutter;
  shot.exr.frame.reset();  // Its job is given that, so that the edits stay short.
  check_names(shot, index);
  check_file_can_be_made(shot, order);
  return shot;
}

JobWithShot with_shot(pb::JobRecord record, const std::string& text) {
  const auto shot = std::make_shared<const Bytes>(text.begin(), text.end());
  const auto packed = ShotStore::is_for_etcd(record) ? RecordedShots::pack(*shot) : nullptr;
  return {std::move(record), shot, packed};
}

}  // namespace

uint32_t end_of(const pb::SequenceOrder& order, size_t total) {
  const uint64_t end = order.shots().empty() ? total : uint64_t{order.first()} + order.shots_size();
  if (order.first() >= total || end > total)
    throw BadInput("the request brings more frames than the {} of its sequence", total);
  return static_cast<uint32_t>(end);
}

NewReel make_reel(const pb::SubmitRequest& request, std::span<const int> frames, uint32_t first,
                  uint32_t limit, const pb::SceneRecord& scene, const SceneIndex& index) {
  const pb::SequenceOrder& order = request.sequence();
  const uint32_t end = min(limit, first + kMostFramesInAReel);
  pb::SubmitRequest one;
  one.set_request_key(request.request_key());
  one.set_artist(request.artist());
  one.set_source(request.source());
  *one.mutable_images() = request.images();

  NewReel reel;
  pb::ShotEdits edits;
  std::vector<BlobId> images;
  size_t edit_bytes = 0;
  size_t text_bytes = 0;
  for (uint32_t place = first; place < end && text_bytes < kMostTextInAReel; ++place) {
    const std::string& json = order.shots().empty()
                                  ? request.shot()
                                  : order.shots(static_cast<int>(place - order.first()));
    Shot shot = shot_at(json, frames[place], order, index);
    one.set_shot(shot_to_json(shot));
    const pb::JobRecord record = new_job_record(one, scene, shot);
    const auto named = shot_blobs(shot);
    if (place == first) {
      reel.first = with_shot(record, one.shot());
      reel.samples = shot.samples;
      reel.pixels = shot.window().area();
      images.assign(named.begin(), named.end());
    }
    pb::ShotEdits::Edit edit = edit_between(text_of(*reel.first.shot), one.shot());
    edit_bytes += edit.middle().size();
    text_bytes += one.shot().size();
    if (edit_bytes > kMostEditBytes || !std::ranges::equal(named, images)) break;
    *edits.add_edits() = std::move(edit);
    add_sizes(sizes_of_frame(record, std::move(shot), order), reel.sizes);
  }

  // It has no image of its own. Its sequence keeps the room for one.
  pb::JobRecord& needs = *reel.record.mutable_needs() = reel.first.record;
  needs.set_place(first + 1);
  needs.clear_bare_shot();
  needs.clear_film_bytes();
  needs.clear_tiles();
  const std::string plain = edits.SerializeAsString();
  reel.record.set_count(edits.edits_size());
  *reel.record.mutable_edits() = blob_ref(BlobId::of(bytes_of(plain)), plain.size());
  reel.record.set_packed_edits(std::string(text_of(*RecordedShots::pack(bytes_of(plain)))));
  return reel;
}

bool is_the_same_reel(const pb::ReelRecord& one, const pb::ReelRecord& other) {
  return first_of(one) == first_of(other) && one.needs().scene() == other.needs().scene() &&
         one.needs().shot().id() == other.needs().shot().id() &&
         one.edits().id() == other.edits().id();
}

JobWithShot job_of_frame(const pb::SequenceRecord& sequence, const pb::ReelRecord& reel,
                         uint32_t place, ByteView first_shot, const pb::SceneRecord& scene) {
  const Bytes plain = RecordedShots::unpack(bytes_of(reel.packed_edits()), reel.edits());
  const auto index = static_cast<int>(place - first_of(reel));
  pb::ShotEdits edits;
  if (!edits.ParseFromArray(plain.data(), static_cast<int>(plain.size())) ||
      index >= edits.edits_size())
    throw BadInput("its record is malformed");
  Shot shot = parse_shot(edited(text_of(first_shot), edits.edits(index)), "its shot");
  if (sequence.refines() != 0) shot.samples = max(shot.samples, sequence.samples());
  shot.exr.frame = parse_frame_list(sequence.order().frames()).at(place);

  pb::SubmitRequest request;
  request.set_shot(shot_to_json(shot));
  request.set_artist(sequence.artist());
  request.set_scene_name(sequence.scene_name());
  request.set_shot_name(sequence.shot_name());
  request.set_transient(true);
  *request.mutable_images() = reel.needs().images();
  pb::JobRecord record = new_job_record(request, scene, shot);
  record.set_sequence(sequence.number());
  record.set_frame(place);
  shot.exr.source.reset();  // A new version of a file may have another name, and the same frame.
  record.set_recipe(BlobId::of(bytes_of(shot_to_json(shot))).hex());
  return with_shot(std::move(record), request.shot());
}

}  // namespace ferry
