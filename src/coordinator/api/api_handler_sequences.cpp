// How ApiHandler takes a sequence's frames. Each reel goes through the steps that a job's shot and
// images do, and the request is answered once etcd has all the frames that it brings.
// Frames that the farm has already are compared with what it recorded of them.

#include "coordinator/api/api_handler.h"

namespace ferry {

struct ApiHandler::SequenceRequest {
  uint32_t first() const { return request.sequence().first(); }
  uint32_t end() const { return first() + static_cast<uint32_t>(digests.size()); }
  std::span<const uint64_t> digests_of(const pb::ReelRecord& reel) const {
    return std::span(digests).subspan(first_of(reel) - first(), reel.count());
  }
  [[noreturn]] void refuse(const Sequence& twin, uint32_t place) const {
    if (twin.digests().at(place)) {
      throw BadInput(
          "the request key belongs to sequence {}, which is another order: its frame {} has "
          "another scene or shot; use a new key",
          twin.number(), frames[place]);
    }
    throw BadInput(
        "the request key belongs to sequence {}, and the farm cannot tell whether its frame {} is "
        "this one; wait for that sequence, or use a new key",
        twin.number(), frames[place]);
  }

  pb::SubmitRequest request;
  std::vector<int> frames;        // Of the whole sequence.
  std::vector<uint64_t> digests;  // Of those that the request brings.
  Instant due;                    // By then the client has been told to ask again.
};

void ApiHandler::submit_sequence(pb::SubmitRequest request, const Reply& reply) {
  if (request.supersedes() != 0 || request.transient())
    throw BadInput("a sequence cannot be transient, or supersede a job");
  std::vector<int> frames = check_sequence_order(request.sequence());
  const Sequence* twin = sequences_.twin_of(request);
  // As for a job, a name that has been removed can only mean the scene that it meant then.
  if (twin != nullptr && !BlobId::parse(request.scene()) &&
      request.scene() == twin->intended().scene_name())
    request.set_scene(twin->intended().scene());
  std::vector<uint64_t> digests =
      FrameDigests::of(request, end_of(request.sequence(), frames.size()));
  const auto asked = std::make_shared<const SequenceRequest>(
      SequenceRequest{std::move(request), std::move(frames), std::move(digests),
                      context_.runtime.now() + Reply::kTimeout});
  if (twin != nullptr) return take_frames(asked, asked->first(), reply);

  if (context_.farm.outputs().empty()) throw BadInput(kNoOutputs);
  check_is_plain_path(asked->request.sequence().write());
  sequences_.check_files_are_free(asked->request, asked->request.sequence());
  take_frames(asked, asked->first(), reply);
}

// Outputs that hang must not stop a submit, so they are given only a moment to object. The first
// frame's shot says whether there are deep files too.
void ApiHandler::inspect_outputs(const std::shared_ptr<const SequenceRequest>& asked,
                                 const std::shared_ptr<const NewReel>& reel, const Reply& reply) {
  const auto is_judged = std::make_shared<bool>(false);
  const Outputs::Done judge = lifetime_.guard(
      reply.catching([this, asked, reel, reply, is_judged](const Outputs::Answer& answer) {
        if (*is_judged) return;
        *is_judged = true;
        if (!answer.trouble.empty()) throw BadInput("{}", answer.trouble);
        secure_reel(asked, reel, reply);
      }));
  const pb::SubmitRequest& request = asked->request;
  pb::SequenceOrder order = request.sequence();
  order.clear_shots();
  context_.options.outputs->inspect(
      {.writer = {context_.farm.outputs(), request.artist(), request.replaces_only_own_files()},
       .bare_shot = reel->first.record.bare_shot()},
      std::move(order), kReportingTime, judge);
  context_.runtime.after(kReportingTime, [judge] { judge({}); });
}

void ApiHandler::refine_sequence(const pb::SubmitRequest& request, const Sequence& finished,
                                 const Reply& reply) {
  if (const Sequence* twin = sequences_.twin_of(request)) return show_job(twin->number(), reply);
  if (!context_.store.exists()) membership_.require_writers();
  for (const auto& [first, reel] : finished.reels())
    require_saved_blobs(reel.needs(), finished.number());
  show_job(sequences_.refine(request), reply);
}

// The request's frames before `place` have been dealt with.
void ApiHandler::take_frames(const std::shared_ptr<const SequenceRequest>& asked, uint32_t place,
                             const Reply& reply) {
  Sequence* twin = sequences_.twin_of(asked->request);
  const uint32_t sent = twin != nullptr ? twin->intended().sent() : 0;
  if (twin != nullptr) {
    twin->hear_its_client();
    place = pass_repeated_frames(*asked, *twin, place);
    if (place >= sent && twin->is_ending()) return show_job(twin->number(), reply);
  }
  if (sent < place) {
    throw BadInput("the farm has {} frames of the sequence, and the request begins after {}", sent,
                   place);
  }
  if (place == asked->end()) return show_job(twin->number(), reply);
  if (context_.runtime.now() > asked->due) throw NotYetKnown("the frames are being recorded");

  const bool is_repeated = place < sent;
  const uint32_t limit =
      is_repeated ? min(asked->end(), end_of(*twin->reel_with(place))) : asked->end();
  const std::string& id = asked->request.scene();
  const HeldScene& scene = is_repeated ? library_.find_kept(id) : library_.find_by_id(id);
  scene.require_readable();
  const auto take = lifetime_.guard(reply.catching([this, asked, reply](Result<NewReel> reel) {
    if (!reel.value) throw BadInput("{}", reel.error);
    const auto made = std::make_shared<const NewReel>(std::move(*reel.value));
    if (sequences_.twin_of(asked->request) == nullptr) return inspect_outputs(asked, made, reply);
    secure_reel(asked, made, reply);
  }));
  library_.load_index(
      scene.record().index(), reply,
      lifetime_.guard([this, asked, place, limit, take,
                       record = scene.record()](const auto& index) {
        context_.runtime.offload(
            Runtime::Pool::kCompute,
            [=] { return make_reel(asked->request, asked->frames, place, limit, record, *index); },
            take);
      }));
}

// Throws BadInput if a frame is not the one that the farm has. Otherwise it returns the place of
// the first that needs a reel: one that is new, that has lost an image, or that has no digest.
uint32_t ApiHandler::pass_repeated_frames(const SequenceRequest& asked, const Sequence& twin,
                                          uint32_t place) {
  const uint32_t end = min(asked.end(), twin.intended().sent());
  if (place >= end) return place;
  sequences_.note_repeat(asked.request, twin);
  for (const pb::ReelRecord* last = nullptr; place < end; ++place) {
    const pb::ReelRecord* reel = twin.reel_with(place);
    const std::optional<uint64_t> digest = twin.digests().at(place);
    if (!digest && reel != nullptr && reel->needs().scene() == asked.request.scene()) break;
    if (digest != asked.digests[place - asked.first()]) asked.refuse(twin, place);
    if (reel != last && reel != nullptr && !twin.is_done_with(*reel) &&
        board_.has_lost_blobs(reel->needs()))
      break;
    last = reel;
  }
  return place;
}

void ApiHandler::secure_reel(const std::shared_ptr<const SequenceRequest>& asked,
                             const std::shared_ptr<const NewReel>& reel, const Reply& reply) {
  const pb::JobRecord& needs = reel->record.needs();
  const Sequence* twin = sequences_.twin_of(asked->request);
  const bool is_repeated = twin != nullptr && first_of(reel->record) < twin->intended().sent();
  if (!is_repeated) sequences_.check_size(asked->request, *reel);
  if (asked->request.sequence().only_checks()) {
    pb::ApiResponse response;
    response.mutable_job();
    return reply.send(std::move(response));
  }
  // As for a job, what the farm has lost is stored again even if it has no room for the rest.
  if (!is_repeated && membership_.can_take_new_data() && !board_.awaits_a_blob_of(needs))
    sequences_.check_room(asked->request, *reel);
  const auto accept = [this, asked, reel](const Reply& holding) {
    take_frames(asked, accept_reel(*asked, *reel), holding);
  };
  secure_blobs({needs, reel->first.shot, reel->first.packed, accept, is_repeated},
               holding_blobs(needs, reply));
}

// Returns the place from which to go on. Another request with this key may be under way, and have
// added the same frames first, or other ones.
uint32_t ApiHandler::accept_reel(const SequenceRequest& asked, const NewReel& reel) {
  Sequence* twin = sequences_.twin_of(asked.request);
  const uint32_t first = first_of(reel.record);
  const uint32_t end = end_of(reel.record);
  const std::span<const uint64_t> digests = asked.digests_of(reel.record);
  const uint32_t sent = twin != nullptr ? twin->intended().sent() : 0;
  if (first >= sent) {
    if (first > sent || (twin != nullptr && twin->is_ending())) return first;
    library_.find_by_id(asked.request.scene());  // It throws if the scene has been removed.
    sequences_.add(asked.request, reel, digests);
    return end;
  }
  if (const pb::ReelRecord* kept = twin->reel_with(first);
      !twin->digests().at(first) && kept != nullptr && is_the_same_reel(*kept, reel.record)) {
    Election::Writes writes;
    twin->digests().record(twin->number(), first, digests, writes);
    twin->save(std::move(writes));
  }
  for (uint32_t place = first; place < min(end, sent); ++place) {
    if (twin->digests().at(place) != digests[place - first]) asked.refuse(*twin, place);
  }
  return min(end, sent);
}

}  // namespace ferry
