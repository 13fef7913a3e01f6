#include "import/usd/usd_importer.h"

#include "import/byte_source.h"
#include "import/usd/memo_exchange.h"
#include "import/usd/stream.h"
#include "import/usd/translator_process.h"

namespace ferry {

ImportedShot import_usd(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                        const ImportOptions& options) {
  const std::string file = ByteSource::of_file(path).name();
  const uint64_t share = sink.importer_memory() / 2;  // For each of the two processes.
  const nlohmann::json request = usd::request_for(path, options, share);
  std::shared_ptr<usd::MemoExchange> memos;
  if (Readers* const cache = sink.cache())
    memos = std::make_shared<usd::MemoExchange>(*cache, sink.scratch(), request, file, share / 3);

  usd::TranslatorProcess translator(memos ? memos->request() : request, file,
                                    options.versions ? options.versions->questions() : "");
  std::optional<ImportedShot> shot = usd::pour_stream(
      [&](std::span<uint8_t> into) { return translator.read(into); }, file, share, sink, warnings,
      [&](std::string_view line) { translator.reply(line); }, memos);
  if (!shot) translator.explain_early_end();
  return std::move(*shot);
}

}  // namespace ferry
