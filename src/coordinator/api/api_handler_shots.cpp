#include "coordinator/api/api_handler.h"
#include "coordinator/jobs/job_requests.h"
#include "render/shot_text.h"

namespace ferry {
namespace {

// Ferry's own clients send the text of `shot_to_json`, which need not be parsed to know that it is
// complete. A text that fails this test may be complete too.
bool is_plainly_complete(std::string_view text) {
  const auto has = [&](std::string_view part) { return text.find(part) != text.npos; };
  const auto has_key = [&](std::string_view key) { return has(fmt::format("\n  \"{}\": ", key)); };
  const bool has_settled_fog =
      !has("\"fog\": ") || has("\"fog_is_an_object\": true") || has("\n  \"objects\": []");
  return has_settled_fog && text.starts_with("{\n  \"resolution\": ") &&
         std::ranges::all_of(kKeysOfAWholeShot, has_key) && has("\n  \"lights\": [") &&
         !has("\"base\"") && !has("\"printed\"") && !has("\"up_axis\"") && !has("\"shutter\"") &&
         !has("\"keys\"");
}

}  // namespace

// A job's shot is complete, so any other is first laid over the scene, as a shot file is.
void ApiHandler::complete_shot(pb::SubmitRequest request, const Reply& reply) {
  // These are refused further on, once the rest of the request has been judged.
  const bool is_no_shot = request.shot().empty() || request.shot().size() > kMaxSubmittedShotBytes;
  if (is_no_shot || is_plainly_complete(request.shot())) return submit_frame(request, reply);
  const auto order = std::make_shared<pb::SubmitRequest>(std::move(request));
  using Text = std::shared_ptr<const ShotText>;

  const auto lay = [this, order, reply](const Text& text,
                                        const std::shared_ptr<const SceneIndex>& scene) {
    context_.runtime.try_in(
        Runtime::Pool::kCompute,
        [order, text, scene] {
          order->set_shot(shot_to_json(text->lay_over(scene->shots(), {}).shot));
        },
        lifetime_.guard(reply.catching([this, order, reply](const std::string& error) {
          if (!error.empty()) throw BadInput("{}", error);
          submit_frame(*order, reply);
        })));
  };
  context_.runtime.offload(
      Runtime::Pool::kCompute,
      [order]() -> Text {
        Text text = std::make_shared<const ShotText>(order->shot(), "the shot");
        if (!text->is_complete() || text->has_any_keys()) return text;
        // It keeps its text, by which a repeat of the request is known, unless that would then
        // mean what it did to an earlier version.
        const Shot shot = text->lay_over({{{"", "{}"}}}, {}).shot;
        if (shot.fog_is_an_object) order->set_shot(shot_to_json(shot));
        return nullptr;
      },
      lifetime_.guard(reply.catching([this, order, reply, lay](const Result<Text>& text) {
        if (!text.value) throw BadInput("{}", text.error);
        if (!*text.value) return submit_frame(*order, reply);
        const pb::JobRecord* twin = board_.record_with_key(order->request_key());
        const HeldScene& scene = twin != nullptr ? library_.find_kept(twin->scene())
                                                 : library_.find_by_id(order->scene());
        library_.load_index(scene.record().index(), reply,
                            lifetime_.guard(std::bind_front(lay, *text.value)));
      })));
}

}  // namespace ferry
