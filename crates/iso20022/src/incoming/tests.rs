use tallyrun_protocol::{Side, Timestamp};

use super::*;

const SALE: &str = include_str!("../../samples/sese.023.xml");
const CANCELLATION: &str = include_str!("../../samples/sese.020.xml");

fn parse(text: &str) -> Result<Request, Refusal> {
    Request::parse(text.as_bytes())
}

fn before(tag: &str, added: &str) -> String {
    SALE.replacen(tag, &format!("{added}{tag}"), 1)
}

fn wrapped(header: &str) -> String {
    let header = format!("<BizMsg><AppHdr xmlns='{NAMESPACE}head.001.001.03'>{header}</AppHdr>");
    before("<Document", &header) + "</BizMsg>"
}

fn supplemented(data: &str) -> String {
    before("</SctiesSttlmTxInstr>", &format!("<SplmtryData><Envlp>{data}</Envlp></SplmtryData>"))
}

fn link(position: &str, reference: &str) -> String {
    let reference = format!("<Ref><SctiesSttlmTxId>{reference}</SctiesSttlmTxId></Ref>");
    format!("<Lnkgs><PrcgPos><Cd>{position}</Cd></PrcgPos>{reference}</Lnkgs>")
}

#[test]
fn a_refused_correction_keeps_its_txid_and_its_links_whatever_is_wrong_with_the_rest() {
    let correction = before("<TradDtls>", &link("INFO", "O&amp;L&#68;"));
    let with = |tag: &str, added: &str| correction.replacen(tag, &format!("{added}{tag}"), 1);
    let other = "<SplmtryData><Document><SctiesSttlmTxInstr><TxId>B</TxId></SctiesSttlmTxInstr></Document></SplmtryData>";
    let latin1 = with("</FinInstrmId>", "<Desc>\u{1}pfel</Desc>").into_bytes();
    let latin1 = latin1.into_iter().map(|byte| if byte == 1 { 0xc4 } else { byte }).collect();
    let forms = [
        with("</SttlmParams>", "<Desk xmlns='urn:example:desk'>7</Desk>"),
        with("</SttlmParams>", "words"),
        with("</SttlmParams>", "<Unclosed>"),
        with("</FinInstrmId>", "<Desc>Smith & Sons</Desc>"),
        with("</SctiesSttlmTxInstr>", &format!("{other}<Unknown/>")),
        with("</SctiesSttlmTxInstr>", &"<SplmtryData/>".repeat(MAX_TAGS)),
        with("</Document>", &" ".repeat(MAX_BYTES)),
        with("<Document", "<!DOCTYPE Document>"),
        with("<TradDtls>", &link("WITH", "OTHER")),
        correction.replace("001.11", "001.08"),
        correction.replace(NAMESPACE, "urn:example:"),
    ];
    for form in forms.map(String::into_bytes).into_iter().chain([latin1]) {
        let refusal = Request::parse(&form).unwrap_err();
        assert_eq!(
            refusal.subject,
            Some(Subject::Instruction("A-1".parse().unwrap())),
            "{refusal:?}"
        );
        assert_eq!(*refusal.earlier, ["O&LD".parse().unwrap()], "{refusal:?}");
        assert_eq!(refusal.trade_date, Some(Timestamp(1_803_859_200_000)));
        assert!(!refusal.is_cut_off, "{refusal:?}");
    }
    for form in [correction.replace("A-1", "Ä"), with("<Lnkgs>", "<TxId>A-2</TxId>")] {
        let refusal = parse(&form).unwrap_err();
        assert_eq!((refusal.subject, refusal.earlier.len()), (None, 1));
    }
    for kept in correction.find("<SttlmTpAnd").unwrap()..correction.trim_end().len() {
        let refusal = parse(&correction[..kept]).unwrap_err();
        assert!(refusal.is_cut_off && refusal.subject.is_some(), "{kept}");
        assert!(refusal.has_unclear_link || refusal.earlier.len() == 1, "{kept}");
    }
    let request = CANCELLATION.replace("</SctiesTxCxlReq>", "words</SctiesTxCxlReq>");
    assert_eq!(parse(&request).unwrap_err().subject, Some(parse(CANCELLATION).unwrap().subject()));
}

#[test]
fn the_samples_say_what_they_seem_to() {
    let Ok(Request::Instruct(sale)) = parse(SALE) else { panic!() };
    assert_eq!((sale.side, &*sale.quantity, &*sale.account), (Side::Deliver, "1000", "100"));
    assert_eq!(sale.payment, Some(Payment { amount: "420000.01".into(), currency: "USD".into() }));
    assert_eq!(sale.trade_date, Timestamp(1_803_859_200_000));
    assert_eq!(sale.settlement, When::Day(Timestamp(1_803_945_600_000)));
    assert_eq!(sale.counterparty_names, ["birch"]);
    assert_eq!(parse(CANCELLATION).unwrap().subject(), Subject::Cancellation(sale.reference));
}

#[test]
fn a_hold_is_read_from_an_instruction_and_from_a_request_that_changes_nothing_else() {
    let hold = "<HldInd><Ind>1</Ind><Rsn><Cd><Cd>PTYH</Cd></Cd></Rsn></HldInd>";
    assert!(
        matches!(parse(&before("<SctiesTxTp>", hold)), Ok(Request::Instruct(sale)) if sale.hold)
    );
    let sample = include_str!("../../samples/sese.030.xml");
    let reference = "A-1".parse().unwrap();
    for (word, hold) in [("true", true), ("false", false)] {
        let request = HoldRequest { reference, account: None, hold };
        assert_eq!(parse(&sample.replace("true", word)), Ok(Request::Hold(request)));
    }
    let refusal = parse(&sample.replace("<HldInd>", "<RtnInd>true</RtnInd><HldInd>")).unwrap_err();
    assert_eq!(refusal.subject, Some(Subject::Modification(reference)));
    assert!(refusal.reason.text.starts_with("ReqDtls/RtnInd"));
}

#[test]
fn the_forms_in_which_programs_write_a_message_say_the_same() {
    let (_, body) = SALE.split_once('\n').unwrap();
    for form in [
        format!("\u{feff}{}", SALE.replace('\n', "\r\n")),
        body.replace('<', "<s:").replace("<s:/", "</s:").replace("xmlns", "xmlns:s"),
        SALE.replace("001.11", "001.09"),
        SALE.replace("001.11", "001.13"),
        SALE.replace(">1000<", "> +01000.000 <"),
        SALE.replace(">1000<", ">1<!-- thousand -->0<![CDATA[0]]>&#48;<"),
        SALE.replace("03-02<", "03-02+01:00<"),
        SALE.replace("<Dt>2027-03-01</Dt>", "<DtTm>2027-03-01T23:30:00-05:00</DtTm>"),
        before("<SctiesTxTp>", "<HldInd><Ind>false</Ind></HldInd>"),
        before("</SttlmParams>", "<PrtlSttlmInd>PART</PrtlSttlmInd>"),
        before("</SttlmTpAndAddtlParams>", "<CmonId>NONREF</CmonId>"),
        before("</FinInstrmId>", "<Desc>Äpfel</Desc>"),
        before("<Pty1>", "<Dpstry><Id><AnyBIC>DTCYUS33</AnyBIC></Id></Dpstry>"),
        wrapped("<CpyDplct>DUPL</CpyDplct>"),
        wrapped("<Rltd><CpyDplct>COPY</CpyDplct></Rltd>"),
        format!("<Document xmlns='urn:example:bank'>{body}</Document>"),
        supplemented("<Desk xmlns='urn:example:desk'>7<CpyDplct>COPY</CpyDplct></Desk>"),
        supplemented("<Document xmlns='urn:example:desk'><Desk>7</Desk></Document>"),
        supplemented(&body.replace("A-1", "A-2")),
    ] {
        assert_ne!(form, SALE);
        assert_eq!(parse(&form), parse(SALE), "{form}");
    }
    let utf16 = Vec::from_iter(format!("\u{feff}{body}").encode_utf16().flat_map(u16::to_be_bytes));
    assert_eq!(Request::parse(&utf16), parse(SALE));
}

#[test]
fn what_is_wrong_or_would_not_be_honoured_is_refused_by_its_path() {
    for (form, code, words) in [
        (before("<SctiesTxTp>", "<HldInd><Ind>yes</Ind></HldInd>"), "OTHR", "HldInd/Ind: `yes`"),
        (before("<TradDtls>", "<Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos></Lnkgs>"), "OTHR", "`WITH`"),
        (before("</SttlmParams>", "<PrtlSttlmInd>PARQ</PrtlSttlmInd>"), "OTHR", "`PARQ`"),
        (before("</SttlmParams>", "<OfALaterVersion/>"), "OTHR", "SttlmParams/OfALaterVersion"),
        (before("</Qty>", "<Unit>5</Unit>"), "OTHR", "Unit: it is given twice"),
        (before("</Qty>", "<FaceAmt>5</FaceAmt>"), "OTHR", "FaceAmt: this is not honoured"),
        (before("</Pty1>", "<LEI>FOR8UP27PHTHYVLBNG31</LEI>"), "ICAG", "check digits"),
        (SALE.replace("1005", "1006"), "DSEC", "check digit"),
        (SALE.replace(">1000<", ">1e3<"), "DQUA", "`1e3`"),
        (SALE.replace(">1000<", ">-1000<"), "DQUA", "`-1000`"),
        (SALE.replace("420000.01", "0.00"), "DMON", "above zero"),
        (SALE.replace("CRDT", "DBIT"), "DMON", "must say CRDT"),
        (SALE.replace("APMT", "FREE"), "DMON", "free of payment"),
        (SALE.replace("Rcvg", "Dlvrg"), "ICAG", "RcvgSttlmPties/Pty1: it is missing"),
        (SALE.replace("03-02", "02-30"), "DDAT", "not a date"),
        (SALE.replace("03-02", "02-28"), "DDAT", "before the trade date"),
        (SALE.replace("<Dt>2027-03-02</Dt>", "<DtTm>2027-03-02T10:00:00</DtTm>"), "DDAT", "zone"),
    ] {
        let Refusal { subject, reason, .. } = parse(&form).expect_err(&form);
        assert_eq!(subject.unwrap().reference().as_str(), "A-1");
        assert!(reason.code == code && reason.text.contains(words), "{reason:?}");
    }
}

#[test]
fn a_file_that_is_not_one_whole_message_of_a_sane_size_is_refused() {
    let (_, body) = SALE.split_once('\n').unwrap();
    for (form, words) in [
        (before("<Document", "<!DOCTYPE Document [<!ENTITY a 'A'>]>"), "DTD"),
        (format!("<Batch>{body}{body}</Batch>"), "2 `Document`s"),
        (format!("{SALE}{}", " ".repeat(MAX_BYTES)), "over 256 KiB"),
        ("<a>".repeat(MAX_TAGS), "well-formed"),
        ("<a>".repeat(50_000), "tags"),
        (SALE.replace("001.11", "001.08"), "`sese.023.001.08`"),
        (wrapped("<CpyDplct>COPY</CpyDplct>"), "a copy"),
    ] {
        let reason = parse(&form).unwrap_err().reason;
        assert!(reason.text.contains(words), "{reason}");
    }
    for kept in 0..SALE.trim_end().len() {
        assert!(parse(&SALE[..kept]).is_err());
    }
}
