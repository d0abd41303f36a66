package org.tallyrun;

/**
 * The price of an asset's smallest unit, in a unit of the creditor's choice. The band between bid
 * and ask is its margin.
 *
 * @param bid for what a debtor is to get, or has pledged
 * @param ask for what a debtor is to give
 * @param pledgeLimit the most of the asset that may be pledged on one line
 */
public record Quote(AssetId asset, Amount bid, Amount ask, Amount pledgeLimit) {}
