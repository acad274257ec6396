"""Small workbooks that take more memory than a node has are refused as too large, within that memory (P63, P68, P69).

- One cell of 250 MiB is held several times.
- Each element that is left open takes the XML reader nine bytes, for three in the file.
- Each sheet gets a copy of its target's path, so 20,000 sheets with one long target take the product of the two.
"""

import io
import tempfile
import zipfile

from _hard_tables import columns, is_refusal, read_table
from _node_and_children import Watch
from _security import Analyst
from cluster import Cluster
from verdict import verdict

MEMORY_MIB = 512
RELATIONS = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"


def row(*texts):
    return "<row>" + "".join(f'<c t="inlineStr"><is><t>{text}</t></is></c>' for text in texts) + "</row>"


def workbook(more="", sheets=1, target="worksheets/sheet1.xml"):
    def relation(kind, to):
        return f'<Relationships><Relationship Id="r1" Type="{RELATIONS}/{kind}" Target="{to}"/></Relationships>'

    listed = "".join(f'<sheet name="s{nth}" sheetId="{nth + 1}" r:id="r1"/>' for nth in range(sheets))
    with zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("_rels/.rels", relation("officeDocument", "xl/workbook.xml"))
        archive.writestr("xl/workbook.xml", f'<workbook xmlns:r="{RELATIONS}"><sheets>{listed}</sheets></workbook>')
        archive.writestr("xl/_rels/workbook.xml.rels", relation("worksheet", target))
        rows = row("x", "y", "value") + row(1, 2, 3) + more
        archive.writestr("xl/worksheets/sheet1.xml", f"<worksheet><sheetData>{rows}</sheetData></worksheet>")
    return file.getvalue()


files = {
    "a long cell": workbook(row("a" * (250 << 20))),
    "open elements": workbook("<a>" * (90 << 20)),
    "a long target": workbook(sheets=20_000, target="worksheets/" + "a" * 60_000),
}
peaks = {}
for kind, file in files.items():
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
        with Watch(cluster) as watch:
            eve = Analyst(cluster, "eve")
            assert read_table(eve, workbook(), read=columns("value"))["rows"] == 1
            assert watch.peak() < MEMORY_MIB
            answer = read_table(eve, file, timeout=300, read=columns("value"))
            peaks[kind] = watch.peak()
            assert peaks[kind] > MEMORY_MIB or is_refusal(answer, "too_large", "MiB for work"), answer

verdict(max(peaks.values()) > MEMORY_MIB, f"the node's peaks were {peaks} MiB; --memory is {MEMORY_MIB} MiB")
