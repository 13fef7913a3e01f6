#include "worker/bake/part_maker.h"

namespace ferry {

void PartMaker::serve(const pb::MakePart& request, const Endpoint::Respond& respond) {
  if (context_.cluster.is_tracing() ||
      making_ >= parts_at_once(context_.options.memory, context_.options.threads)) {
    return respond(error_response("the worker is busy"));
  }
  if (std::string recipe = request.recipe().SerializeAsString(); !harbor_ || recipe != recipe_) {
    harbor_ = Harbor(harbor_options(request.recipe()));
    recipe_ = std::move(recipe);
  }
  if (request.part() >= harbor_->part_count())
    throw BadInput("the harbor has no part {}", request.part());

  broker_.unload_all();
  ++making_;
  context_.runtime.offload(
      Runtime::Pool::kCompute,
      [harbor = *harbor_, part = request.part(), &blobs = context_.blobs] {
        return encode_part(harbor.make_part(part, blobs));
      },
      [this, respond](const Result<Bytes>& result) {
        --making_;
        pb::Response response = error_response(result.error);
        if (result.value) response.set_data(result.value->data(), result.value->size());
        respond(std::move(response));
      });
}

}  // namespace ferry
