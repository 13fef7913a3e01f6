#pragma once

#include "import/importer.h"
#include "import/usd/memo_exchange.h"

namespace ferry::usd {

// Sends the translator the answer to a question.
using Reply = std::function<void(std::string_view)>;

// Pours the records of a translator's stream into a sink, on the threads of the calling TBB arena
// and within `memory`. It returns nothing if the stream ends before its shot does. Throws BadInput,
// whose message starts with `file`. Without `memos`, the stream may have no stubs.
std::optional<ImportedShot> pour_stream(const ReadBytes& read_bytes, const std::string& file,
                                        uint64_t memory, SceneSink& sink, Warnings& warnings,
                                        const Reply& reply,
                                        const std::shared_ptr<MemoExchange>& memos = nullptr);

}  // namespace ferry::usd
