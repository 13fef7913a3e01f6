// How ApiHandler takes a sequence's frames. Each reel goes through the steps that a job's shot and
// images do, and the request is answered once etcd has all the frames that it brings.

#include "coordinator/api/api_handler.h"
#include "coordinator/schedule/job_fit.h"

namespace ferry {

struct ApiHandler::SequenceRequest {
  pb::SubmitRequest request;
  std::vector<int> frames;
  Instant due;  // By then the client has been told to ask again.
};

void ApiHandler::submit_sequence(pb::SubmitRequest request, const Reply& reply) {
  if (request.supersedes() != 0 || request.transient())
    throw BadInput("a sequence cannot be transient, or supersede a job");
  std::vector<int> frames = check_sequence_order(request.sequence());
  const auto asked = std::make_shared<const SequenceRequest>(SequenceRequest{
      std::move(request), std::move(frames), context_.runtime.now() + Reply::kTimeout});
  if (sequences_.twin_of(asked->request) != nullptr) return take_next_reel(asked, reply);

  const std::shared_ptr<Outputs>& outputs = context_.options.outputs;
  if (context_.farm.outputs().empty()) throw BadInput(kNoOutputs);
  check_is_plain_path(asked->request.sequence().write());
  sequences_.check_files_are_free(asked->request, asked->request.sequence());
  const auto denoises = [&](const auto& worker) {
    return membership_[worker.second].record.denoisers() > 0;
  };
  if (asked->request.sequence().denoise() && !outputs->can_denoise() &&
      std::ranges::none_of(membership_.known(), denoises))
    throw BadInput("--denoise: neither the leader nor any worker has the denoiser");
  take_next_reel(asked, reply);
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

void ApiHandler::take_next_reel(const std::shared_ptr<const SequenceRequest>& asked,
                                const Reply& reply) {
  const pb::SequenceOrder& order = asked->request.sequence();
  const uint32_t end = end_of(order, asked->frames.size());
  uint32_t sent = 0;
  if (Sequence* twin = sequences_.twin_of(asked->request)) {
    twin->hear_its_client();
    sent = twin->intended().sent();
    if (twin->is_ending() || sent >= end) return show_job(twin->number(), reply);
  }
  if (context_.runtime.now() > asked->due) throw NotYetKnown("the frames are being recorded");
  if (sent < order.first()) {
    throw BadInput("the farm has {} frames of the sequence, and the request begins after {}", sent,
                   order.first());
  }
  const HeldScene& scene = library_.find_by_id(asked->request.scene());
  scene.require_readable();
  const auto take = lifetime_.guard(reply.catching([this, asked, reply](Result<NewReel> reel) {
    if (!reel.value) throw BadInput("{}", reel.error);
    const auto made = std::make_shared<const NewReel>(std::move(*reel.value));
    if (first_of(made->record) == 0) return inspect_outputs(asked, made, reply);
    secure_reel(asked, made, reply);
  }));
  library_.load_index(
      scene.record().index(), reply,
      lifetime_.guard([this, asked, sent, take, record = scene.record()](const auto& index) {
        context_.runtime.offload(
            Runtime::Pool::kCompute,
            [=] { return make_reel(asked->request, asked->frames, sent, record, *index); }, take);
      }));
}

// A repeat of the request may be under way beside this one, and add the same frames first.
void ApiHandler::secure_reel(const std::shared_ptr<const SequenceRequest>& asked,
                             const std::shared_ptr<const NewReel>& reel, const Reply& reply) {
  const bool is_new = sequences_.twin_of(asked->request) == nullptr;
  if (is_new) {
    check_fit(reel->first.record, &library_.find_kept(asked->request.scene()), membership_);
    if (membership_.can_take_new_data()) board_.check_room(reel->first.record);
  } else {
    check_fit(reel->record.needs(), &library_.find_kept(asked->request.scene()), membership_);
  }
  const auto accept = [this, asked, reel](const Reply& holding) {
    const Sequence* twin = sequences_.twin_of(asked->request);
    const uint32_t sent = twin != nullptr ? twin->intended().sent() : 0;
    if (sent == first_of(reel->record) && (twin == nullptr || !twin->is_ending())) {
      library_.find_by_id(asked->request.scene());  // It throws if the scene has been removed.
      sequences_.add(asked->request, *reel);
    }
    take_next_reel(asked, holding);
  };
  const pb::JobRecord& needs = reel->record.needs();
  secure_blobs({needs, reel->first.shot, reel->first.packed, accept, is_new},
               holding_blobs(needs, reply));
}

}  // namespace ferry
