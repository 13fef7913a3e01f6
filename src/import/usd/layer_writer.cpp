#include "import/usd/layer_writer.h"

#include "base/system/resources.h"
#include "base/system/temporary_file.h"
#include "import/usd/translator_process.h"

namespace ferry::usd {

std::string write_layer(const LayerOrder& order, const std::filesystem::path& place) {
  const TemporaryDraft folder;
  const nlohmann::json task = {{"own", order.own},
                               {"wanted", order.wanted},
                               {"exact", order.exact_values},
                               {"place", std::filesystem::absolute(place).string()}};
  File::create(folder.path() / "task.json").append(bytes_of(task.dump()));
  const uint64_t memory = memory_limit() / 2;
  nlohmann::json request = request_for(order.stage, order.import, memory);
  request["task"] = (folder.path() / "task.json").string();

  TranslatorProcess translator(request, order.stage);
  const auto read_bytes = [&](std::span<uint8_t> into) { return translator.read(into); };
  while (const std::optional<Record> record = Record::read(read_bytes, memory, order.stage)) {
    if (record->kind() == "layer") return record->fields()["text"].text();
    if (record->kind() == "error")
      throw BadInput("{}: {}", record->place(), record->fields()["text"].text());
  }
  translator.explain_early_end();
}

}  // namespace ferry::usd
